// A client's end of a QuorumCheck: a stream that ends in its proxy. Each data frame is a
// sequence toward the proxy, and a CheckConfirmation toward the client.
#pragma once

#include "links/link.h"

namespace minitx {

class QuorumCheckStream final : public QuorumCheck, public LinkStream {
 public:
  QuorumCheckStream(Link& link, const CheckRequest& request, QuorumCheckHandler& handler)
      : handler_(handler) {
    link.open_check(*this, request);
  }
  ~QuorumCheckStream() override {
    if (get_link() != nullptr) get_link()->close_stream(*this, {});
  }

  void request_confirmation(uint64_t sequence) override {
    if (get_link() != nullptr) get_link()->send_sequence(*this, sequence);
  }

 private:
  bool handle_data(ByteView payload) override {
    const auto confirmation = decode<CheckConfirmation>(payload);
    if (confirmation) handler_.handle_confirmation(confirmation->sequence, confirmation->log_end);
    return confirmation.has_value();
  }
  bool handle_credit(uint32_t /*credit_bytes*/) override { return false; }
  void handle_end(const Status& /*reason*/) override { handler_.handle_check_failure(); }
  ByteView peek_output() override { return {}; }
  void consume_output(size_t /*size*/) override {}

  QuorumCheckHandler& handler_;
};

}  // namespace minitx
