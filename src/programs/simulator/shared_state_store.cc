#include "simulator/shared_state_store.h"

#include <utility>

#include "base/errors.h"

namespace minitx::simulator {
namespace {

constexpr DurationRange kOneWayDelay{100us, 3ms};
constexpr DurationRange kOutageDelay{1ms, 200ms};

StatusOr<uint64_t> apply_changes(StoredState& state, uint64_t expected_version,
                                 const StateValues& changes) {
  if (state.version != expected_version) {
    return make_error(StatusCode::kFailedPrecondition, "version={} expected_version={}",
                      state.version, expected_version);
  }
  for (const auto& [key, value] : changes) state.values[key] = value;
  return ++state.version;
}

class SharedStoreClient final : public StateStore {
 public:
  SharedStoreClient(SimulatedWorld& world, SimulatedProcess& process, SharedStore& store)
      : world_(world), process_(std::make_shared<SimulatedProcess*>(&process)), store_(store) {}

  void load(LoadCallback callback) override {
    run_operation(std::move(callback), [](StoredState& state) { return state; });
  }

  void load_version(VersionCallback callback) override {
    run_operation(std::move(callback), [](StoredState& state) { return state.version; });
  }

  void compare_and_swap(uint64_t expected_version, StateValues changes,
                        VersionCallback callback) override {
    run_operation(std::move(callback),
                  [expected_version, changes = std::move(changes)](StoredState& state) {
                    return apply_changes(state, expected_version, changes);
                  });
  }

 private:
  template <typename Callback, typename Function>
  void run_operation(Callback callback, Function function) {
    Random& random = world_.get_random();
    if (store_.outage_count > 0) {
      if (random.draw_chance(0.5)) {
        world_.schedule_task(random.draw_duration(kOutageDelay),
                             [&store = store_, function] { std::ignore = function(store.state); });
      }
      (*process_)->post_event(world_.get_time() + random.draw_duration(kOutageDelay),
                              [callback = std::move(callback)]() mutable {
                                callback(Status(StatusCode::kUnavailable, "store outage"));
                              });
      return;
    }
    world_.schedule_task(
        random.draw_duration(kOneWayDelay),
        [&world = world_, &store = store_, weak_process = std::weak_ptr(process_), function,
         callback = std::move(callback)]() mutable {
          auto result = function(store.state);
          const auto process = weak_process.lock();
          if (!process) return;
          (*process)->post_event(
              world.get_time() + world.get_random().draw_duration(kOneWayDelay),
              [callback = std::move(callback), result]() mutable { callback(std::move(result)); });
        });
  }

  SimulatedWorld& world_;
  // Expires with this client, while its requests are still applied.
  std::shared_ptr<SimulatedProcess*> process_;
  SharedStore& store_;
};

}  // namespace

std::unique_ptr<StateStore> connect_shared_store(SimulatedWorld& world, SimulatedProcess& process,
                                                 SharedStore& store) {
  return std::make_unique<SharedStoreClient>(world, process, store);
}

}  // namespace minitx::simulator
