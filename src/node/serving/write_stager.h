// Logs the data of a large update in slices, ahead of its commit.
#pragma once

#include <deque>

#include "node/serving/primary_context.h"
#include "node/serving/request.h"

namespace minitx {

// One large record would delay every later one by its copies, its transfer and its sync. So the
// bytes that the write items are expected to leave go to the log first, in StageRecords between
// other requests' records. They take effect only with a StagedCommitRecord, which corrects those
// that have turned out differently. Staging thus needs no lock, and can be abandoned at any time.
//
// The node keeps the staged writes of one request with one participant. See journal/scheduler.md.
class WriteStager {
 public:
  explicit WriteStager(PrimaryContext& context) : context_(context) {}

  bool is_large(const Request& request) const {
    const Prepare& prepare = request.prepare;
    return request.encoded_prepare.size() >
               kMaxUnstagedSliceCount * context_.settings.write_slice_bytes &&
           prepare.is_update && prepare.participants.size() == 1 &&
           prepare.reservation_step == ReservationStep::kNone;
  }
  // Returns whether `request` needs another call of stage_slice before it runs.
  bool needs_slice(const Request& request) { return is_large(request) && check_progress(request); }
  // The first slice of a request replaces the staged writes of any other.
  void stage_slice(const Request& request);
  bool has_writes(const Request& request) const { return owner_ == &request && is_finished(); }
  // Returns has_writes. If that is true, `request` must now commit with them.
  bool take_writes(const Request& request) {
    return has_writes(request) && std::exchange(owner_, nullptr) != nullptr;
  }
  // Call this before the Request is destroyed.
  void release_request(const Request& request) {
    if (owner_ == &request) discard_writes();
  }
  void discard_writes();

 private:
  static constexpr size_t kMaxUnstagedSliceCount = 4;

  bool check_progress(const Request& request);
  bool is_finished() const { return item_position_ == owner_->prepare.items.size(); }
  ByteView predict_bytes(const PrepareItem& item, uint32_t length, std::deque<Bytes>& buffers);

  PrimaryContext& context_;
  const Request* owner_ = nullptr;
  // The first byte of `owner_` that is not staged.
  size_t item_position_ = 0;
  uint32_t item_offset_ = 0;
};

}  // namespace minitx
