// The report of a salvage: each incomplete node, each doubtful update and each unusable source.
#pragma once

#include "salvage/plan.h"

namespace minitx {

std::set<std::string> list_hosts(std::span<const std::string> addresses);

std::string format_text_report(const SalvagePlan& plan);
std::string format_json_report(const SalvagePlan& plan);

}  // namespace minitx
