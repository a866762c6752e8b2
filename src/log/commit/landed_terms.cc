#include "log/commit/landed_terms.h"

namespace harbor {

Added<Bytes> TermBegunAt(const Term& term, Position first) {
  if (!term.continues || term.first != first) return {};
  return Pack(term);
}

void CheckTermBegunAt(BytesView packed, TermId line, Position first) {
  if (packed.size() > kMaxPackedTermBytes) Fail(Fault::kInvalid, "a batch's term is too large");
  const auto term = UnpackWhole<Term>("a batch's term", packed);
  if (term.id == TermId{} || term.continues != line || term.first != first || term.tags.empty()) {
    Fail(Fault::kInvalid, "a batch does not begin its term, or that is of another line");
  }
}

void NoteTerms(const Collected& answer, LandedTerms& terms) {
  if (!answer.terms) return;
  for (const Bytes& packed : *answer.terms) {
    auto term = UnpackWhole<Term>("a landed term", packed);
    terms.try_emplace(term.first, std::move(term));
  }
}

}  // namespace harbor
