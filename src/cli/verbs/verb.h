#pragma once

// A verb of the harbor command is one file in this folder that registers itself:
//
//   class Scrub : public Verb { ... };
//   const RegisterVerb<Scrub> kScrub({.name = "scrub", .summary = "...", .example = "harbor ..."});

#include <CLI/CLI.hpp>
#include <functional>
#include <memory>
#include <string>
#include <vector>

namespace harbor {

constexpr int kExitSuccess = 0;
constexpr int kExitFailure = 1;
constexpr int kExitUsage = 2;

class Verb {
 public:
  virtual ~Verb() = default;

  // Binds the verb's options to its members.
  virtual void Declare(CLI::App& app) = 0;
  // Returns the exit code. A thrown Error is printed, and exits with kExitUsage if it is kInvalid
  // and otherwise with kExitFailure.
  virtual int Run() = 0;
};

struct VerbHelp {
  std::string name;  // One word, or a group and a word, such as "peer add".
  std::string summary;
  std::string example;  // One or more command lines.
};

struct KnownVerb {
  VerbHelp help;
  std::unique_ptr<Verb> verb;
};

// What the command line says, whichever verb it names.
struct Invocation {
  std::vector<std::string> words;  // After the program's name.
  std::string config_path;         // Empty if there is no `-c`.
  bool is_dry_run = false;
};

std::vector<KnownVerb>& KnownVerbs();
// Returns the exit code, once the work that the verb left to the loop's threads has ended.
int RunVerb(const KnownVerb& known, const Invocation& invocation = {});

template <class T>
struct RegisterVerb {
  explicit RegisterVerb(VerbHelp help) {
    KnownVerbs().push_back({std::move(help), std::make_unique<T>()});
  }
};

// The required `-c FILE`.
void AddConfigOption(CLI::App& app, std::string& path);
// The `--json` flag of verbs that report.
void AddJsonFlag(CLI::App& app, bool& json);

// Has every numeric option refuse what the parser would let through: NaN, which passes any range,
// and unsigned numbers that are negative or too large, which it wraps or clamps.
void RefuseFalseNumbers(CLI::App& app);

// A check for a number, which leaves --help uncluttered.
template <class T>
CLI::Validator InRange(T least, T most) {
  return CLI::Range(least, most).description("");
}

}  // namespace harbor
