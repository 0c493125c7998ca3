#include "salvage/step_files.h"

#include <filesystem>

#include "base/errors.h"
#include "config/files.h"
#include "storage/checksum.h"

namespace minitx {
namespace {

// A file is one of these lines, the checksum of the rest, and the value in the fixed encoding.
constexpr ByteView kSummaryHeader = "minitx salvage summary, version 2\n";
constexpr ByteView kPlanHeader = "minitx salvage plan, version 2\n";

ByteView get_kind_name(ByteView header) { return header.substr(0, header.rfind(',')); }

// The size of a summary grows with the ranges of its attempts, so only the memory limits it.
StatusOr<std::string> read_step_file(const std::string& path) {
  std::error_code error;
  const uintmax_t file_bytes = std::filesystem::file_size(path, error);
  return read_file(path, nullptr, std::max<size_t>(error ? 0 : file_bytes, kMaxReadFileBytes));
}

template <typename Value>
Status save_value(ByteView header, const Value& value, const std::string& path) {
  const StatusOr<std::string> old_contents = read_step_file(path);
  if (old_contents.status().code() != StatusCode::kNotFound &&
      !(old_contents.ok() &&
        (old_contents->empty() || old_contents->starts_with(get_kind_name(header))))) {
    return make_error(StatusCode::kInvalidArgument, "{} exists, and is not a {}", path,
                      get_kind_name(header));
  }
  const Bytes payload = encode(value);
  return replace_file(path, Bytes(header) + encode(compute_checksum(payload)) + payload);
}

template <typename Value>
StatusOr<Value> load_value(ByteView header, const std::string& path) {
  MINITX_ASSIGN_OR_RETURN(const std::string contents, read_step_file(path));
  if (!contents.starts_with(header)) {
    return make_error(StatusCode::kInvalidArgument, "{} is not a {} of this release", path,
                      get_kind_name(header));
  }
  Decoder decoder(ByteView(contents).substr(header.size()));
  uint64_t checksum = 0;
  Value value;
  if (decoder.read(checksum) && checksum == compute_checksum(decoder.get_remainder()) &&
      decode_into(decoder.get_remainder(), value)) {
    return value;
  }
  return make_error(StatusCode::kCorruption, "{} is damaged or incomplete", path);
}

}  // namespace

Status save_summaries(const std::vector<SourceSummary>& summaries, const std::string& path) {
  return save_value(kSummaryHeader, summaries, path);
}

Status save_plan(const SalvagePlan& plan, const std::string& path) {
  return save_value(kPlanHeader, plan, path);
}

StatusOr<std::vector<SourceSummary>> load_summaries(const std::string& path) {
  return load_value<std::vector<SourceSummary>>(kSummaryHeader, path);
}

StatusOr<SalvagePlan> load_plan(const std::string& path, ClusterId expected_cluster_id) {
  MINITX_ASSIGN_OR_RETURN(SalvagePlan plan, load_value<SalvagePlan>(kPlanHeader, path));
  if (plan.cluster_id == expected_cluster_id) return plan;
  return make_error(StatusCode::kInvalidArgument,
                    "{} is the plan of another cluster: cluster_id={:016x} "
                    "expected_cluster_id={:016x}",
                    path, plan.cluster_id, expected_cluster_id);
}

}  // namespace minitx
