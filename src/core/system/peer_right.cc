#include "core/system/peer_right.h"

#include <array>

namespace harbor {
namespace {

// If a file has several, the first of these counts.
constexpr auto kMarks = std::to_array<std::pair<PeerRight, std::string_view>>({
    {PeerRight::kWitness, "# harbor: witness"},
    {PeerRight::kReceive, "# harbor: receive-only"},
    {PeerRight::kFiltered, "# harbor: filtered"},
    {PeerRight::kLead, "# harbor: may-lead"},
});

}  // namespace

PeerRight RightIn(BytesView pem) {
  for (const auto& [right, mark] : kMarks) {
    if (pem.find(mark) != BytesView::npos) return right;
  }
  return PeerRight::kByDefault;
}

Bytes WithRight(BytesView pem, PeerRight right) {
  Bytes marked;
  for (const auto& [each, mark] : kMarks) {
    if (each == right) marked.append(mark).push_back('\n');
  }
  while (!pem.empty()) {
    const BytesView line = pem.substr(0, std::min(pem.find('\n'), pem.size()) + 1);
    if (RightIn(line) == PeerRight::kByDefault) marked += line;
    pem.remove_prefix(line.size());
  }
  return marked;
}

}  // namespace harbor
