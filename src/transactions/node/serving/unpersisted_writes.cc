#include "node/serving/unpersisted_writes.h"

#include <utility>

#include "minitx/minitransaction.h"

namespace minitx {
namespace {

constexpr size_t kInitialRunCount = 256;
constexpr size_t kMaxIdleRunCount = 65536;
constexpr int kChainIndexBits = 12;
// Beyond this many runs in the ring, masks are ignored, since each of their bytes could need one.
// The unmasked items of one request stay below it, although merge_accesses describes them by masks.
constexpr size_t kMaxMaskedRunCount = 2 * kMaxItemCount + kMaxTransactionBytes / kBucketBytes;

}  // namespace

UnpersistedWrites::UnpersistedWrites()
    : runs_(kInitialRunCount), chains_(size_t{1} << kChainIndexBits) {}

size_t UnpersistedWrites::get_chain_index(uint64_t bucket) {
  return hash_to_bits(bucket, kChainIndexBits);
}

void UnpersistedWrites::add_writes(std::span<const Access> accesses, Lsn lsn) {
  highest_lsn_ = std::max(highest_lsn_, lsn);
  for (Access access : accesses) {
    if (access.mode == AccessMode::kRead) continue;
    for (uint64_t begin = access.offset; begin < access.get_end();) {
      if (get_run_count() > kMaxMaskedRunCount) access.mask = nullptr;
      const uint64_t limit = std::min(access.get_end(), (begin / kBucketBytes + 1) * kBucketBytes);
      const uint8_t mask_byte = access.get_mask_byte(begin);
      uint64_t end = access.mask == nullptr ? limit : begin + 1;
      while (end < limit && access.get_mask_byte(end) == mask_byte) ++end;
      if (mask_byte != 0) add_run(begin, static_cast<uint32_t>(end - begin), mask_byte, lsn);
      begin = end;
    }
  }
}

void UnpersistedWrites::add_run(uint64_t offset, uint32_t length, uint8_t mask_byte, Lsn lsn) {
  if (end_serial_ - begin_serial_ == runs_.size()) {
    // With two copies back to back, each serial number maps to its run under the wider index.
    const size_t old_size = runs_.size();
    runs_.resize(2 * old_size);
    std::copy_n(runs_.begin(), old_size, runs_.begin() + static_cast<ptrdiff_t>(old_size));
  }
  get_run(end_serial_++) = {offset, length, mask_byte, lsn, highest_lsn_, 0};
}

void UnpersistedWrites::chain_new_runs() {
  for (uint64_t serial = std::max(begin_serial_, unchained_serial_); serial < end_serial_;
       ++serial) {
    Run& run = get_run(serial);
    Chain& chain = chains_[get_chain_index(run.offset / kBucketBytes)];
    run.previous_serial = std::exchange(chain.last_serial, serial);
    chain.words = (run.previous_serial < begin_serial_ ? 0 : chain.words) |
                  get_word_mask(run.offset, run.length);
  }
  unchained_serial_ = end_serial_;
}

void UnpersistedWrites::drop_persisted_writes(Lsn persisted_lsn) {
  if (persisted_lsn >= highest_lsn_) {
    begin_serial_ = end_serial_;
    if (runs_.size() > kMaxIdleRunCount) runs_ = std::vector<Run>(kInitialRunCount);
  }
  while (begin_serial_ < end_serial_ && get_run(begin_serial_).lsn <= persisted_lsn) {
    ++begin_serial_;
  }
}

Lsn UnpersistedWrites::find_highest_lsn(std::span<const Access> accesses) {
  Lsn found_lsn = 0;
  if (begin_serial_ == end_serial_) return found_lsn;
  if (unchained_serial_ != end_serial_) chain_new_runs();
  for (const Access& access : accesses) {
    const WordMask words = get_word_mask(access.offset, access.length);
    for (uint64_t bucket = get_first_bucket(access); bucket <= get_last_bucket(access); ++bucket) {
      Chain& chain = chains_[get_chain_index(bucket)];
      if ((chain.words & words) != 0) found_lsn = search_chain(chain, access, found_lsn);
    }
  }
  return found_lsn;
}

Lsn UnpersistedWrites::search_chain(Chain& chain, const Access& access, Lsn found_lsn) {
  WordMask words = 0;
  for (uint64_t serial = chain.last_serial; serial >= begin_serial_;) {
    const Run& run = get_run(serial);
    if (run.highest_lsn <= found_lsn) return found_lsn;
    const uint64_t end = std::min(access.get_end(), run.offset + run.length);
    for (uint64_t address = std::max(access.offset, run.offset);
         address < end && run.lsn > found_lsn; ++address) {
      if ((access.get_mask_byte(address) & run.mask_byte) != 0) found_lsn = run.lsn;
    }
    words |= get_word_mask(run.offset, run.length);
    serial = run.previous_serial;
  }
  chain.words = words;
  return found_lsn;
}

}  // namespace minitx
