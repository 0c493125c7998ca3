#include "node/state/page_populator.h"

namespace minitx {
namespace {

constexpr size_t kPagesPerClockRead = 32;

}  // namespace

void PagePopulator::populate_pages(Image& image, Scheduler& scheduler, TimePoint end_time) {
  do {
    for (size_t count = 0; count < kPagesPerClockRead && !is_finished(); ++count) {
      image.populate_page(offsets_[populated_count_++]);
    }
    scheduler.charge_request(0);
  } while (!is_finished() && scheduler.read_clock() < end_time);
}

void PagePopulator::release_pages(Image& image, Scheduler& scheduler, TimePoint end_time) {
  do {
    for (size_t count = 0; count < kPagesPerClockRead && has_populated_pages(); ++count) {
      image.release_unwritten_page(offsets_[--populated_count_]);
    }
  } while (has_populated_pages() && scheduler.read_clock() < end_time);
}

}  // namespace minitx
