#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "cli/verbs/verb.h"
#include "front/server/listeners.h"

namespace harbor {
namespace {

std::string Indented(const std::string& lines) {
  std::string indented = "  ";
  for (const char letter : lines) {
    indented += letter;
    if (letter == '\n') indented += "  ";
  }
  return indented;
}

void AddExample(CLI::App& command, const std::string& example) {
  command.footer("Example:\n" + Indented(example));
}

// A group such as "peer" is made by its first verb, and lists them all. One that is also a verb,
// such as "witness", says so itself.
CLI::App& AddCommand(CLI::App& app, std::map<std::string, CLI::App*>& groups,
                     const VerbHelp& help) {
  const size_t space = help.name.find(' ');
  if (space == std::string::npos)
    return *(groups[help.name] = app.add_subcommand(help.name, help.summary));

  const std::string group_name = help.name.substr(0, space);
  const std::string word = help.name.substr(space + 1);
  CLI::App*& group = groups[group_name];
  if (group == nullptr) {
    group = app.add_subcommand(group_name, group_name + " " + word)->require_subcommand(1);
    AddExample(*group, help.example);
  } else if (group->get_require_subcommand_min() > 0) {
    group->description(group->get_description() + " | " + word);
  }
  return *group->add_subcommand(word, help.summary);
}

Invocation InvocationOf(const CLI::App& command, std::vector<std::string> words) {
  const CLI::Option* config = command.get_option_no_throw("--config");
  const CLI::Option* dry_run = command.get_option_no_throw("--dry-run");
  return {.words = std::move(words),
          .config_path = config != nullptr ? config->as<std::string>() : "",
          .is_dry_run = dry_run != nullptr && !dry_run->empty() && dry_run->as<bool>()};
}

int Main(int argc, char** argv) {
  CLI::App app("Harbor keeps an erasure-coded copy of a cluster current over a slow link.",
               "harbor");
  app.set_version_flag("--version", "harbor " HARBOR_VERSION);
  app.require_subcommand(0, 1);
  AddExample(app, "harbor up --dir demo\nharbor status -c demo/primary.toml");

  std::ranges::sort(KnownVerbs(), {}, [](const KnownVerb& known) { return known.help.name; });
  std::map<std::string, CLI::App*> groups;
  std::vector<CLI::App*> commands;
  for (const KnownVerb& known : KnownVerbs()) {
    CLI::App& command = AddCommand(app, groups, known.help);
    AddExample(command, known.help.example);
    known.verb->Declare(command);
    commands.push_back(&command);
  }

  RefuseFalseNumbers(app);

  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? kExitSuccess : kExitUsage;
  }
  // From the end, since a group's verbs follow its own.
  for (size_t i = commands.size(); i-- > 0;) {
    if (commands[i]->parsed())
      return RunVerb(KnownVerbs()[i], InvocationOf(*commands[i], {argv + 1, argv + argc}));
  }
  fmt::print(stderr, "{}", app.help());
  return kExitUsage;
}

}  // namespace
}  // namespace harbor

int main(int argc, char** argv) {
  // Standard output is for results. Only a node logs routine events, unless SPDLOG_LEVEL says so.
  spdlog::set_default_logger(spdlog::stderr_color_mt("harbor"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %^%l%$ %v", spdlog::pattern_time_type::utc);
  spdlog::set_level(spdlog::level::warn);
  spdlog::cfg::load_env_levels();
  harbor::RaiseFileLimit();
  return harbor::Main(argc, argv);
}
