#include "node/state/page_populator.h"

namespace minitx {
namespace {

constexpr size_t kPagesPerClockRead = 32;

}  // namespace

void PagePopulator::populate_pages(Image& image, Scheduler& scheduler, TimePoint end_time) {
  do {
    for (size_t count = 0; count < kPagesPerClockRead && !offsets_.empty(); ++count) {
      image.populate_page(offsets_.back());
      offsets_.pop_back();
    }
    scheduler.charge_request(0);
  } while (!offsets_.empty() && scheduler.read_clock() < end_time);
}

}  // namespace minitx
