// What an operator can do about a node that does not serve.
#pragma once

#include <string>

#include "administration/administration_client.h"

namespace minitx {

// Returns the one `minitx resume` command that covers the resume_addresses of every node. It names
// a host or a zone only if none of its servers answers.
std::string format_resume_command(const ClusterReport& report);

// Returns whether the node has resumed from too few replicas to serve without a replacement.
bool needs_replacement(const NodeStatus& node);

// `resume_command` is the result of format_resume_command.
std::string advise_on_wait(const NodeStatus& node, std::string_view resume_command);

}  // namespace minitx
