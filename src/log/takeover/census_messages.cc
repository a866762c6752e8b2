#include "log/takeover/census_messages.h"

#include <algorithm>

namespace harbor {
namespace {

template <class T>
void Unite(std::vector<T>& sorted, const std::vector<T>& more) {
  std::vector<T> both;
  std::ranges::set_union(sorted, more, std::back_inserter(both));
  sorted = std::move(both);
}

}  // namespace

void Questions::Add(const Questions& more) {
  Unite(directories_of, more.directories_of);
  Unite(beyond, more.beyond);
  patient |= more.patient;
}

bool Questions::AreAbout(LogId log) const {
  const auto log_of = [](const CopiesBeyond& one) { return one.last_extent.log; };
  return std::ranges::binary_search(directories_of, log) ||
         std::ranges::binary_search(beyond, log, {}, log_of);
}

void Tally::Add(Tally more) {
  std::vector<Heard> both;
  std::ranges::merge(heard, more.heard, std::back_inserter(both), {}, &Heard::node, &Heard::node);
  heard = std::move(both);
  copies.insert(copies.end(), more.copies.begin(), more.copies.end());
  memories.Add(std::move(more.memories));
}

Tally Tally::For(const Questions& questions) const {
  Tally part{heard, {}, memories};
  std::ranges::copy_if(copies, std::back_inserter(part.copies),
                       [&](const Copy& copy) { return questions.AreAbout(copy.id.log); });
  return part;
}

std::optional<Incarnation> Tally::IncarnationOf(NodeId node) const {
  const auto found = std::ranges::lower_bound(heard, node, {}, &Heard::node);
  if (found == heard.end() || found->node != node) return std::nullopt;
  return found->incarnation;
}

}  // namespace harbor
