// The report of a salvage: each incomplete node, each doubtful update and each unusable source.
#pragma once

#include "salvage/plan.h"

namespace minitx {

std::string format_text_report(const SalvagePlan& plan);
std::string format_json_report(const SalvagePlan& plan);

}  // namespace minitx
