// Calls during the exit of a thread or of the process.
#include <thread>

#include "scenario.h"

namespace minitx {
namespace {

// Reports a failure by the exit code, because GoogleTest may have finished.
class RecordWriter {
 public:
  ~RecordWriter() {
    for (const size_t length : {1000, 200, 4000, 1024}) write_record(1, length);
    client_.reset();
    session_->execute_async({}, {}, nullptr);
  }

  void write_first_record() {
    client_ = connect_client();
    session_ = client_->create_session();
    client_->poll(0s);  // Logs an error, as the destructor's last call does.
    write_record(0, 1024);
  }

 private:
  void write_record(NodeId node_id, size_t length) {
    Bytes record(length, '\0');
    for (size_t index = 0; index < length; ++index) record[index] = 'a' + index % 26;
    session_->execute(Minitransaction().write(node_id, 0, record), {.timeout = kTimeout});
    const TransactionResult result =
        session_->execute(Minitransaction().read(node_id, 0, length), {.timeout = kTimeout});
    for (size_t index = 0; index < length; ++index) {
      if (result.committed && result.reads[0][index] == static_cast<char>('a' + index % 26))
        continue;
      std::cerr << "wrong record: length=" << length << " index=" << index << ' '
                << result.status.message() << '\n';
      std::_Exit(1);
    }
  }

  std::unique_ptr<Client> client_;
  std::unique_ptr<Session> session_;
};

TEST(ExitTest, StaticDestructorWrites) {
  static RecordWriter writer;
  writer.write_first_record();
}

TEST(ExitTest, ThreadLocalDestructorWrites) {
  std::thread([] {
    thread_local RecordWriter writer;
    writer.write_first_record();
  }).join();
}

}  // namespace
}  // namespace minitx
