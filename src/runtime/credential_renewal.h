// Moves an open TLS connection to a new generation of credentials, so that it survives the
// retirement of the generation that authenticated it.
//
// An end that has a newer generation sends a renewal record: a marker, and an HMAC of the marker
// under the new token of the connecting side's role. The marker is a secret that TLS exports for
// this connection, so no message contains it, and the proof is useless on any other connection.
#pragma once

#include <string>

#include "runtime/credentials.h"
#include "runtime/tls_stream.h"

namespace minitx {

class CredentialRenewal {
 public:
  // `generation_id` has authenticated the connection, whose connecting side has `credential`.
  CredentialRenewal(std::string generation_id, Credential credential, bool is_accepted)
      : peer_generation_id_(generation_id),
        sent_generation_id_(std::move(generation_id)),
        credential_(credential),
        is_accepted_(is_accepted) {}

  // Returns the plaintext of a renewal record, or nothing if the peer has the proof of `newest`.
  std::optional<Bytes> create_record(const TlsStream& stream, const Credentials& newest);
  // Returns false if `plaintext` is an ordinary record.
  bool receive_record(const TlsStream& stream, ByteView plaintext, const CredentialSet& set) {
    return plaintext.size() == kRecordBytes && receive_candidate(stream, plaintext, set);
  }
  // Returns whether the peer has proven a generation of `set`.
  bool check_peer(const CredentialSet& set);

 private:
  static constexpr size_t kRecordBytes = 2 * kTokenBytes;

  bool receive_candidate(const TlsStream& stream, ByteView plaintext, const CredentialSet& set);
  void load_marker(const TlsStream& stream);
  Bytes compute_proof(const Credentials& generation, bool is_from_accepting_side) const;

  std::string peer_generation_id_;
  std::string sent_generation_id_;
  const Credential credential_;
  const bool is_accepted_;
  Bytes marker_;      // Empty until it is needed.
  Bytes peer_proof_;  // The latest, whose generation this process may not have yet.
};

}  // namespace minitx
