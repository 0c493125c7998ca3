// Transfers money between accounts on different nodes, from several threads.
//
// Transfers are acknowledged early, so a crash can undo the most recent ones. Each thread keeps its
// transfers until they are durable, and repeats those that a rollback notice names. At the end,
// every balance must reflect every transfer exactly once.
//
// Usage: bank_transfer CLUSTER_FILE [TRANSFERS_PER_THREAD]
#include <minitx/client.h>
#include <minitx/retry.h>

#include <cstdlib>
#include <cstring>
#include <deque>
#include <future>
#include <iostream>
#include <map>
#include <random>
#include <vector>

namespace {

using minitx::StatusCode;

constexpr size_t kAccountCount = 64;
constexpr size_t kThreadCount = 4;
constexpr size_t kTransfersPerSync = 100;
constexpr int64_t kInitialBalance = 1'000'000'000;
constexpr minitx::Duration kTimeout = std::chrono::seconds(60);

struct Account {
  minitx::NodeId node_id;
  uint64_t offset;
};

struct Transfer {
  size_t source_index;
  size_t target_index;
  int64_t amount;
};

minitx::Bytes encode_balance(int64_t balance) {
  return {reinterpret_cast<const char*>(&balance), sizeof(balance)};
}

int64_t decode_balance(minitx::ByteView bytes) {
  int64_t balance = 0;
  std::memcpy(&balance, bytes.data(), sizeof(balance));
  return balance;
}

class TransferSession {
 public:
  TransferSession(minitx::Client& client, const std::vector<Account>& accounts)
      : session_(client.create_session()), accounts_(accounts) {}

  // Returns once every transfer is durable.
  minitx::Status apply_transfers(std::deque<Transfer> pending) {
    while (!pending.empty() || !acknowledged_.empty()) {
      const bool should_sync = pending.empty() || acknowledged_.size() >= kTransfersPerSync;
      minitx::Status status =
          should_sync ? session_->wait_until_durable(kTimeout) : apply_transfer(pending.front());
      if (status.code() == StatusCode::kRollback) {
        requeue_undone_transfers(pending);
      } else if (!status.ok()) {
        return status;
      } else if (should_sync) {
        acknowledged_.clear();
      } else {
        pending.pop_front();
      }
    }
    return {};
  }

 private:
  minitx::Status apply_transfer(const Transfer& transfer) {
    const Account source = accounts_[transfer.source_index];
    const Account target = accounts_[transfer.target_index];
    // A guess: the first compare fails and returns the real balance, so no read is needed.
    int64_t balance = transfer.amount;
    const auto build_transaction = [&](minitx::Minitransaction& transaction,
                                       const std::vector<minitx::FailedCompare>& failed_compares) {
      if (!failed_compares.empty()) balance = decode_balance(failed_compares[0].actual);
      if (balance < transfer.amount) {
        return minitx::Status(StatusCode::kFailedPrecondition, "insufficient funds");
      }
      transaction.compare(source.node_id, source.offset, encode_balance(balance))
          .write(source.node_id, source.offset, encode_balance(balance - transfer.amount))
          .add(target.node_id, target.offset, transfer.amount);
      return minitx::Status();
    };
    minitx::TransactionResult result = minitx::execute_with_retry(
        *session_, build_transaction, {minitx::Acknowledgment::kEarly, kTimeout});
    if (result.committed) acknowledged_[result.transaction_id] = transfer;
    return std::move(result.status);
  }

  void requeue_undone_transfers(std::deque<Transfer>& pending) {
    // If another failure extends the notice, the acknowledgment fails and the loop repeats.
    while (const auto notice = session_->get_rollback_notice()) {
      for (const minitx::TransactionId transaction_id : notice->transaction_ids) {
        // The notice also names failed compares, which need no repair.
        if (auto entry = acknowledged_.extract(transaction_id)) pending.push_back(entry.mapped());
      }
      if (session_->acknowledge_rollback(notice->failure_epoch).ok()) {
        std::cout << "handled a rollback notice\n";
      }
    }
  }

  std::unique_ptr<minitx::Session> session_;
  const std::vector<Account>& accounts_;
  std::map<minitx::TransactionId, Transfer> acknowledged_;  // Possibly not durable yet.
};

void exit_on_error(const minitx::Status& status) {
  if (status.ok()) return;
  std::cerr << minitx::get_status_code_name(status.code()) << ": " << status.message() << "\n";
  std::_Exit(EXIT_FAILURE);
}

std::deque<Transfer> generate_transfers(size_t count, std::vector<int64_t>& balances) {
  std::mt19937 random(std::random_device{}());
  std::deque<Transfer> transfers(count);
  for (Transfer& transfer : transfers) {
    transfer = {random() % kAccountCount, random() % kAccountCount,
                static_cast<int64_t>(1 + random() % 100)};
    balances[transfer.source_index] -= transfer.amount;
    balances[transfer.target_index] += transfer.amount;
  }
  return transfers;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count < 2) {
    std::cerr << "usage: bank_transfer CLUSTER_FILE [TRANSFERS_PER_THREAD]\n";
    return EXIT_FAILURE;
  }
  const size_t transfer_count = argument_count > 2 ? std::strtoul(arguments[2], nullptr, 10) : 1000;
  auto connection = minitx::Client::connect(arguments[1]);
  exit_on_error(connection.status());
  minitx::Client& client = **connection;

  std::vector<Account> accounts;
  minitx::Minitransaction open_accounts;
  minitx::Minitransaction read_accounts;
  for (uint32_t index = 0; index < kAccountCount; ++index) {
    const Account account{index % client.get_node_count(), index * sizeof(int64_t)};
    accounts.push_back(account);
    open_accounts.write(account.node_id, account.offset, encode_balance(kInitialBalance));
    read_accounts.read(account.node_id, account.offset, sizeof(int64_t));
  }
  const std::unique_ptr<minitx::Session> session = client.create_session();
  exit_on_error(session->execute(open_accounts).status);
  std::cout << "opened " << kAccountCount << " accounts" << std::endl;

  std::vector<int64_t> expected_balances(kAccountCount, kInitialBalance);
  std::vector<std::future<minitx::Status>> threads(kThreadCount);
  for (auto& thread : threads) {
    thread = std::async(std::launch::async, &TransferSession::apply_transfers,
                        TransferSession(client, accounts),
                        generate_transfers(transfer_count, expected_balances));
  }
  for (auto& thread : threads) exit_on_error(thread.get());

  const minitx::TransactionResult result = session->execute(read_accounts);
  exit_on_error(result.status);
  for (size_t index = 0; index < kAccountCount; ++index) {
    if (decode_balance(result.reads[index]) != expected_balances[index]) {
      exit_on_error({StatusCode::kCorruption, "wrong balance: account=" + std::to_string(index)});
    }
  }
  std::cout << "every balance reflects all " << kThreadCount * transfer_count << " transfers\n";
}
