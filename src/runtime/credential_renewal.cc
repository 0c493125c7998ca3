#include "runtime/credential_renewal.h"

#include <algorithm>

namespace minitx {
namespace {

constexpr ByteView kMarkerLabel = "EXPERIMENTAL minitx renewal v1";

}  // namespace

std::optional<Bytes> CredentialRenewal::create_record(const TlsStream& stream,
                                                      const Credentials& newest) {
  if (sent_generation_id_ == newest.generation_id) return std::nullopt;
  sent_generation_id_ = newest.generation_id;
  load_marker(stream);
  return marker_ + compute_proof(newest, is_accepted_);
}

bool CredentialRenewal::check_peer(const CredentialSet& set) {
  for (const Credentials& generation : set) {
    if (!peer_proof_.empty() &&
        is_same_token(peer_proof_, compute_proof(generation, !is_accepted_))) {
      peer_generation_id_ = generation.generation_id;
    }
  }
  return std::ranges::count(set, peer_generation_id_, &Credentials::generation_id) > 0;
}

bool CredentialRenewal::receive_candidate(const TlsStream& stream, ByteView plaintext,
                                          const CredentialSet& set) {
  load_marker(stream);
  if (!is_same_token(plaintext.substr(0, kTokenBytes), marker_)) return false;
  peer_proof_ = plaintext.substr(kTokenBytes);
  check_peer(set);
  return true;
}

void CredentialRenewal::load_marker(const TlsStream& stream) {
  if (marker_.empty()) marker_ = stream.export_secret(kMarkerLabel, kTokenBytes);
}

Bytes CredentialRenewal::compute_proof(const Credentials& generation,
                                       bool is_from_accepting_side) const {
  return compute_hmac(generation.get_token(credential_),
                      marker_ + (is_from_accepting_side ? "accepting" : "connecting"));
}

}  // namespace minitx
