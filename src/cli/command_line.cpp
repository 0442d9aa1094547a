// Every command. CLI11 is slow to compile, so the larger sets of options are in headers of this one file.
#include "cli/command_line.h"

#include <CLI/CLI.hpp>

#include "cli/arguments.h"
#include "cli/commands.h"
#include "cli/config_options.h"
#include "cli/exit_code.h"
#include "cli/group_options.h"
#include "cli/node_options.h"
#include "cli/option_kinds.h"

namespace tidemark::cli {
namespace {

template <class Command>
std::pair<App&, Command&> add_command(App& parent, const std::string& name, void (*run)(const Command&),
                                      const std::string& summary, const std::string& examples) {
  const auto command = std::make_shared<Command>();
  App& app = *parent.add_subcommand(name, summary);
  app.footer("Examples:\n  " + CLI::detail::find_and_replace(examples, "\n", "\n  "));
  app.callback([command, run] { run(*command); });
  app.add_option_function<std::string>(
         "--config", [&app](const std::string& path) { apply_config(app, path); },
         "A TOML file of options; the command line wins")
      ->check(url_problem)
      ->type_name("FILE");
  return {app, *command};
}

void add_access(App& app, Remote& remote) {
  Option* password = add_path(app, "--password-file,--read-password-file", "FILE", remote.password_file,
                              "Holds the node's password, or the user's");
  add_text(app, "--user", "NAME", remote.user, "A user of the node")->needs(password);
  app.add_flag("--tls", remote.tls, "Use TLS, trusting the system's authorities");
  add_path(app, "--tls-ca,--tls-cert", "FILE", remote.tls_ca,
           "Use TLS, trusting this authority or certificate");
  add_time(app, "--timeout", remote.timeout, "The longest that the node may stay silent; 0 for no limit");
}

void add_remote(App& app, Remote& remote) {
  add_text(app, "address", "ADDR", remote.address, "The node's client address, as host:port")->required();
  add_access(app, remote);
}

void add_primary(App& app, Remote& remote) {
  add_text(app, "address,--address,--primary", "ADDR", remote.address, "The primary's client address");
  add_access(app, remote);
}

// An empty name must not pass for the whole database.
void add_slice(App& app, std::optional<std::string>& slice, const std::string& help) {
  app.add_option_function<std::string>(
         "--slice", [&slice](const std::string& name) { slice = name; }, help)
      ->type_name("NAME");
}

void add_file(App& app, FileCommand& command, const std::string& help) {
  add_path(app, "file", "FILE", command.file, help)->required();
}

void add_encrypt_to(App& app, std::vector<Path>& files) {
  add_paths(app, "--encrypt-to", files, "Encrypt to this NAME.pub from 'key generate'");
}

Option* add_decrypt_keys(App& app, std::vector<Path>& files) {
  return add_paths(app, "--decrypt-key-file", files, "The secret key for encrypted files");
}

void add_followers_command(App& root) {
  auto [app, command] = add_command(root, "followers", run_followers,
                                    "Run a follower for each region, within one memory, rate and budget",
                                    "tidemark followers --config /etc/tidemark/followers.toml");
  app.remove_option(app.get_option("--config"));
  add_path(app, "--config", "FILE", command.config, "A TOML file with a [[follower]] table for each")
      ->required();
  command.follower_of = [&file = command.config](std::vector<Setting>& settings) {
    FollowerCommand follower;
    App options("", "follower");
    add_following(options, follower);
    apply_settings(options, settings, file);
    return follower;
  };
}

void add_node_commands(App& root) {
  {
    auto [app, command] =
        add_command(root, "init", run_init, "Create a database", "tidemark init /srv/freight");
    add_local(app, command.local);
    add_path(app, "--root-key-file", "FILE", command.root_key_file,
             "Write the root there, and give the primary a key that it can replace");
    app.add_option("--page-size", command.page_size, "Bytes in a page (default 4096)")
        ->transform(as_decimal)
        ->check(CLI::IsMember({4096, 8192, 16384}))
        ->type_name("N");
  }
  {
    auto [app, command] = add_command(root, "primary", run_primary, "Take commits and feed followers",
                                      "tidemark primary /srv/freight\n"
                                      "tidemark primary /srv/freight --listen 0.0.0.0:7379 --password-file "
                                      "password --fleet-listen 0.0.0.0:7380\n"
                                      "tidemark primary /srv/freight --group north --members "
                                      "hq1:7380,hq2:7380 --fleet-listen 0.0.0.0:7380 --advertise hq1:7380 "
                                      "--key-file primary.key\n"
                                      "tidemark primary --config /etc/tidemark/primary.toml");
    command.node.fleet_listen = kFleetAddress;
    add_serving(app, command.serving, command.node);
    // 0 asks for nothing, and the configuration of such a primary stays valid.
    const auto refuse = [](const std::string& count) {
      if (count == "0") return;
      fail(Code::kInvalid,
           "--sync-followers is gone, since followers no longer confirm commits. To have each on a second "
           "machine before it is acknowledged, run a pair: --group NAME --members A,B");
    };
    app.add_option_function<std::string>("--sync-followers", refuse)->group("");
    add_time(app, "--seal-interval", command.node.replica.seal_interval,
             "How often followers get a new version; unless given, up to 120ms under a heavy load")
        ->each([&replica = command.node.replica](const std::string& /*time*/) { replica.seal_stretch = {}; });
    add_grouping(app, command.grouping);
  }
  {
    auto [app, command] =
        add_command(root, "follower", run_follower, "Keep a copy and serve reads",
                    "tidemark follower /srv/copy --primary hq:7380 --token-file join.token\n"
                    "tidemark follower /srv/copy --primary hq:7380,standby:7380 --token-file ship.token "
                    "--pace 1s --max-rate 10Mbit\n"
                    "tidemark follower /srv/copy --primary hq:7380 --token-file depot.token --fleet-listen "
                    "0.0.0.0:7380 --advertise depot:7380");
    add_following(app, command);
    command.reread_limits = [&app, &command] { return reread_limits(app, command.node); };
    app.add_flag("--supervised", command.supervised)->group("");
  }
  add_followers_command(root);
  {
    auto [app, command] =
        add_command(root, "cluster", run_cluster, "Run a primary and followers on this machine",
                    "tidemark cluster /tmp/trial --followers 3");
    add_local(app, command.local);
    add_count(app, "--followers", command.followers, 0, "How many followers");
    app.add_option("--members", command.members,
                   "2 for a pair; 3 or 5 for a group, which needs etcd on PATH (default 1)")
        ->transform(as_decimal)
        ->check(CLI::IsMember({1, 2, 3, 5}).description(""))
        ->type_name("N");
    add_text(app, "--listen", "ADDR", command.listen, "The primary's client address (default a free port)");
    add_text(app, "--http", "ADDR", command.http, "The primary's HTTP address (default none)");
    for (const std::string name :
         {"--cache-mb", "--password-file", "--read-password-file", "--tls-cert", "--tls-key"}) {
      const auto pass_on = [&options = command.shared_options, name](const std::string& value) {
        options.insert(options.end(), {name, value});
      };
      Option* option = app.add_option_function<std::string>(name, pass_on, "Passed to every node");
      if (name == "--cache-mb") {
        option->transform(as_decimal)->type_name("N");
      } else {
        option->check(url_problem)->type_name("FILE");
      }
    }
  }
  {
    auto [app, command] = add_command(
        root, "status", run_status, "Show a node's state, and the fleet below it",
        "tidemark status 127.0.0.1:7379\ntidemark status hq:7379 --password-file password --json\n"
        "tidemark status north:7379 south:7379 --password-file password");
    add_addresses(app, "address", command.addresses,
                  "A node's client address, as host:port; several give a line each")
        ->allow_extra_args()
        ->required();
    add_access(app, command.remote);
    app.add_flag("--json", command.json, "Print JSON, for programs");
  }
}

void add_loss_options(App& app, SuccessionCommand& command) {
  add_addresses(app, "--peers", command.peers, "Fleet addresses to ask, besides those that DIR knows of");
  app.add_flag("--force", command.force, "Go on although acknowledged commits may be lost");
  add_time(app, "--patience", command.patience, "How long to wait for other nodes to answer");
  add_text(app, "--fleet-listen", "ADDR", command.fleet_listen,
           "Where followers call (default: where DIR's node last listened)");
}

Option* add_when(App& app, const std::string& name, std::optional<std::string>& when,
                 const std::string& help) {
  return app
      .add_option_function<std::string>(
          name, [&when](const std::string& text) { when = text; },
          help + ": a version, a time in RFC 3339, or a time ago such as 20m")
      ->type_name("WHEN");
}

void add_archive_command(App& root) {
  auto [app, command] = add_command(root, "archive", run_archive,
                                    "Keep a directory from which any recent moment can be restored",
                                    "tidemark archive 127.0.0.1:7379 /srv/archive\ntidemark archive "
                                    "hq1:7379,hq2:7379 /srv/archive --keep 90d --http 127.0.0.1:7390");
  add_remote(app, command.remote);
  app.get_option("address")->description(
      "The client address of a node that holds everything, or several with commas");
  add_path(app, "archive", "ARCHIVE", command.directory, "The directory to keep")->required();
  add_time(app, "--every", command.every, "The time between points");
  add_time(app, "--keep", command.keep, "How far back points go: all for a day, then hourly ones");
  add_text(app, "--http", "ADDR", command.http, "Where to serve /metrics");
  add_encrypt_to(app, command.encrypt_to);
}

void add_recovery_commands(App& root) {
  {
    auto [app, command] =
        add_command(root, "verify", run_verify, "Check a stopped node, a backup or an archive",
                    "tidemark verify /srv/freight\ntidemark verify /media/usb/freight.backup");
    add_local(app, command.local);
    add_decrypt_keys(app, command.decrypt_key_files);
    app.get_option("dir")->description("The data directory, a backup, - for standard input, or an archive");
  }
  {
    auto [app, local] =
        add_command(root, "compact", run_compact, "Rewrite a stopped node's data, leaving no deleted text",
                    "tidemark compact /srv/freight");
    add_local(app, local);
  }
  {
    auto [app, command] = add_command(root, "backup", run_backup, "Write one version of a node to a file",
                                      "tidemark backup 127.0.0.1:7379 /media/usb/freight.backup");
    add_text(app, "address", "ADDR", command.remote.address,
             "The node's client address, or a stopped node's directory")
        ->required();
    add_access(app, command.remote);
    add_state_directory(app, command.state_directory, "Of a stopped node");
    add_file(app, command, "The backup to write, or - for standard output");
    add_slice(app, command.slice, "Write only this slice, to seed its followers");
    add_encrypt_to(app, command.encrypt_to);
    app.add_flag("--previous-release", command.previous_release, "Write a file that release 0.5.0 restores");
  }
  {
    auto [app, command] = add_command(
        root, "restore", run_restore, "Put a stopped node back to a backup, or accept its copied data",
        "tidemark restore /srv/copy --from /media/usb/freight.backup\ntidemark restore /srv/copy");
    add_local(app, command.local);
    Option* from =
        add_path(app, "--from", "FILE", command.from,
                 "A backup, - for standard input, or an archive; without one, what DIR holds is accepted");
    add_when(app, "--at", command.at, "The archive's point, if not the newest")->needs(from);
    add_decrypt_keys(app, command.decrypt_key_files)->needs(from);
    add_loss_options(app, command);
    app.add_flag("--accept-damage", command.accept_damage, "Accept DIR although some pages cannot be read");
  }
  {
    auto [app, command] = add_command(root, "promote", run_promote,
                                      "Turn a stopped follower into the primary, after a disaster",
                                      "tidemark promote /srv/copy --key-file primary.key --force");
    add_local(app, command.local);
    Option* key = add_path(app, "--key-file", "FILE", command.key_file, "Your copy of primary.key");
    add_path(app, "--new-root", "FILE", command.new_root_file,
             "If that and the root are lost: write a new root; every follower then needs a new token")
        ->excludes(key);
    add_loss_options(app, command);
    app.add_flag("--abandon", command.abandon,
                 "Go on although a primary answers, or a node has commits that cannot be fetched");
  }
}

void add_give_up_command(App& root) {
  auto [app, command] =
      add_command(root, "give-up", run_give_up, "Delete the keys of a page that nothing can mend",
                  "tidemark give-up hq:7379\ntidemark give-up hq:7379 3fa9c01e77b2");
  add_text(app, "address", "ADDR", command.remote.address, "The primary's client address")->required();
  app.add_option("pages", command.pages, "As its status names them; with none, they are only listed")
      ->type_name("PAGE");
  add_access(app, command.remote);
}

void add_forget_commands(App& root) {
  App& forget =
      *root.add_subcommand("forget", "Forget a machine that is gone for good")->require_subcommand(1);
  const auto add_shared = [](App& app, ForgetCommand& command) {
    add_text(app, "address,--address", "ADDR", command.remote.address, "The primary's client address");
    add_access(app, command.remote);
  };
  auto [follower, scrapped] =
      add_command(forget, "follower", run_forget_follower, "Take an absent follower off the fleet's list",
                  "tidemark forget follower aurora");
  add_text(follower, "name", "NAME", scrapped.name, "Its name or id")->required();
  add_shared(follower, scrapped);
  auto [old_primary, replaced] =
      add_command(forget, "old-primary", run_forget_old_primary,
                  "Stop dialling the primary that this one replaced", "tidemark forget old-primary");
  add_shared(old_primary, replaced);
}

void add_slice_commands(App& root) {
  App& slice = *root.add_subcommand("slice", "Define the key ranges that some followers are limited to")
                    ->require_subcommand(1);
  auto [set, wanted] = add_command(slice, "set", run_set_slice, "Define a slice, or replace its ranges",
                                   "tidemark slice set aurora --prefix voyage/0412/ --prefix port/\n"
                                   "tidemark slice set north --range tariff/DK tariff/NP --address hq:7379");
  add_text(set, "name", "NAME", wanted.name, "Of the slice")->required();
  add_primary(set, wanted.remote);
  add_keys(set, "--prefix", "PREFIX", 1, wanted.prefixes, "The keys that begin so; may be repeated");
  add_keys(set, "--range", "START END", 2, wanted.bounds,
           "The keys from START up to, but without, END, which may be '' for no end; may be repeated");
  auto [list, listed] = add_command(slice, "list", run_list_slices, "Show each slice's ranges and followers",
                                    "tidemark slice list");
  add_primary(list, listed.remote);
  list.add_flag("--json", listed.json, "Print JSON, for programs");
  auto [remove, removed] =
      add_command(slice, "remove", run_remove_slice, "Remove a slice, and shut out its tokens for good",
                  "tidemark slice remove aurora");
  add_text(remove, "name", "NAME", removed.name, "Of the slice")->required();
  add_primary(remove, removed.remote);
}

void add_token_commands(App& root) {
  App& token = *root.add_subcommand("token", "Issue, list, revoke or confirm followers' tokens")
                    ->require_subcommand(1);
  const auto add_shared = [](App& app, TokenCommand& command) {
    add_text(app, "name", "NAME", command.name, "Of one follower or a group")->required();
    add_primary(app, command.remote);
  };
  auto [issue, issued] =
      add_command(token, "issue", run_issue_token, "Make a token",
                  "tidemark token issue aurora --output aurora.token\n"
                  "tidemark token issue depots --address hq:7379 --password-file password -o depots.token");
  add_shared(issue, issued);
  add_path(issue, "-o,--output", "FILE", issued.output, "The token file to write (default standard output)");
  add_slice(issue, issued.slice, "Its follower holds this slice, and can get nothing else");
  issue
      .add_option("--write", issued.write_prefixes,
                  "Its follower may forward writes to keys with this prefix")
      ->type_name("PREFIX")
      ->allow_extra_args(false);
  issue.add_flag("--write-all", issued.write_all, "The same for every key");
  auto [list, listed] = add_command(token, "list", run_list_tokens,
                                    "Show the tokens that the primary knows of", "tidemark token list");
  add_primary(list, listed.remote);
  list.add_flag("--json", listed.json, "Print JSON, for programs");
  auto [revoke, revoked] =
      add_command(token, "revoke", run_revoke_token, "Shut out every token of a name, for good",
                  "tidemark token revoke aurora");
  add_shared(revoke, revoked);
  auto [confirm, confirmed] = add_command(
      token, "confirm", run_confirm_tokens,
      "Let a primary feed followers after a promotion, a restore or damage", "tidemark token confirm");
  add_primary(confirm, confirmed.remote);
}

void add_key_commands(App& root) {
  App& key = *root.add_subcommand("key", "Rotate the primary's key, or make one for encrypted files")
                  ->require_subcommand(1);
  auto [generate, generated] =
      add_command(key, "generate", run_generate_key, "Write a secret key and its public key",
                  "tidemark key generate --output vault");
  add_path(generate, "-o,--output", "NAME", generated.output, "Writes NAME, which is secret, and NAME.pub")
      ->required();
  auto [rotate, rotated] =
      add_command(key, "rotate", run_rotate_key, "Give a running primary, pair or group a new signing key",
                  "tidemark key rotate --root-key-file /media/safe/root.key");
  add_primary(rotate, rotated.remote);
  add_path(rotate, "--root-key-file", "FILE", rotated.root_key_file,
           "The first rotation writes it, and later ones need it")
      ->required();
  add_path(rotate, "--key-file", "FILE", rotated.key_file,
           "Your copy of primary.key, to write a root from another machine");
  rotate.add_flag("--new-root", rotated.new_root,
                  "Replace a stolen or lost root; every follower then needs a new token");
  rotate.add_flag(
      "--abandon", rotated.abandon,
      "Undo what the old key was used for: lift fences, and abandon versions that this primary lacks");
  add_addresses(rotate, "--without", rotated.without, "Client addresses of members that are down");
  rotate.add_flag("--force", rotated.force,
                  "Go on although followers run 0.5.0, or none has called since a restore");
  auto [recover, recovered] =
      add_command(key, "recover", run_recover_key, "Write the present primary.key from the root",
                  "tidemark key recover /srv/copy --root-key-file /media/safe/root.key --output primary.key");
  add_path(recover, "dir", "DIR", recovered.directory, "Of a node that has heard of the last rotation")
      ->required();
  add_path(recover, "--root-key-file", "FILE", recovered.root_key_file, "From 'key rotate' or 'init'")
      ->required();
  add_path(recover, "-o,--output", "FILE", recovered.output, "The key to write")->required();
}

void add_group_commands(App& root) {
  auto [switchover, switched] =
      add_command(root, "switchover", run_switchover, "Make a standby the primary",
                  "tidemark switchover hq1:7379\ntidemark switchover hq1:7379 --to hq2");
  add_remote(switchover, switched.remote);
  add_text(switchover, "--to", "NAME", switched.member, "Which one (default the most advanced)");
  auto [takeover, taken] = add_command(root, "takeover", run_takeover,
                                       "Have one member go on as the primary, without one that is lost",
                                       "tidemark takeover hq2:7379");
  add_remote(takeover, taken.remote);
  takeover.add_flag("--force", taken.force,
                    "Trust the disks of restarted members; commits are lost if one is old");
  App& group =
      *root.add_subcommand("group", "Wait for a group's members, or change them")->require_subcommand(1);
  auto [wait, waited] =
      add_command(group, "wait", run_wait_for_group, "Wait until every member counts, as after a restart",
                  "tidemark group wait hq2:7379");
  add_remote(wait, waited.remote);
  add_time(wait, "--patience", waited.patience, "How long to wait");
  auto [remove, removed] = add_command(group, "remove", run_remove_member, "Take a member out of its group",
                                       "tidemark group remove hq3 --address hq1:7379");
  add_text(remove, "name", "NAME", removed.member, "As status shows it")->required();
  add_text(remove, "address,--address,--primary", "ADDR", removed.remote.address,
           "Any member's client address");
  add_access(remove, removed.remote);
  auto [dissolve, last] = add_command(group, "dissolve", run_dissolve_group,
                                      "Make a group's last member, once stopped, a single primary",
                                      "tidemark group dissolve /srv/freight");
  add_local(dissolve, last);
}

void add_delta_commands(App& root) {
  App& delta =
      *root.add_subcommand("delta", "Update a follower that has no link, by files")->require_subcommand(1);
  auto [ticket, written] = add_command(delta, "ticket", run_ticket, "Write down which version a follower has",
                                       "tidemark delta ticket 127.0.0.1:7381 aurora.ticket");
  add_remote(ticket, written.remote);
  add_file(ticket, written, "The ticket to write");
  auto [make, made] =
      add_command(delta, "make", run_make_delta, "Make the delta for a ticket, on any newer node",
                  "tidemark delta make 127.0.0.1:7379 aurora.ticket aurora.delta");
  add_remote(make, made.remote);
  add_path(make, "ticket", "FILE", made.ticket, "The follower's ticket")->required();
  add_file(make, made, "The delta to write");
  add_slice(make, made.slice, "The slice of whoever gets the file, or 'everything'");
  add_text(make, "--for", "NAME", made.token, "The name of the token of whoever gets the file");
  make.add_flag("--trust", made.trust, "Take an unsigned ticket, as followers before release 0.4.0 write");
  make.add_flag("--plain", made.plain,
                "Do not encrypt it to the ticket's token, so that anybody can read it");
  auto [apply, applied] =
      add_command(delta, "apply", run_apply_delta, "Apply a delta to the running follower",
                  "tidemark delta apply 127.0.0.1:7381 aurora.delta");
  add_remote(apply, applied.remote);
  add_file(apply, applied, "The delta");
}

void add_data_commands(App& root) {
  const auto add_format = [](App& app, std::string& format) {
    add_text(app, "--format", "", format, "The default is csv for .csv files, with tabs for .tsv, else jsonl")
        ->check(CLI::IsMember({"jsonl", "csv"}));
  };
  {
    auto [app, command] = add_command(root, "import", run_import, "Load records from JSON Lines or CSV",
                                      "tidemark import 127.0.0.1:7379 shipments.csv\n"
                                      "zcat shipments.jsonl.gz | tidemark import 127.0.0.1:7379 - --resume");
    add_remote(app, command.remote);
    add_file(app, command, "Records with the fields key and value, or - for standard input");
    add_format(app, command.format);
    Option* column = add_text(app, "--key-column", "NAME", command.key_column,
                              "Read CSV with any columns: this is the key, and the others become JSON");
    add_text(app, "--key-prefix", "TEXT", command.key_prefix, "Goes before each such key")->needs(column);
    app.add_flag("--resume", command.resume, "Skip what an earlier import of this file committed");
    add_state_directory(app, command.state_directory, "Where to note how far it got");
    app.add_flag_function(
        "--no-sort", [&sort = command.sort](int64_t given) { sort = given <= 0; },
        "Commit in file order: slower if the keys are out of order");
    add_megabytes(app, "--sort-mb", command.sort_bytes, 1, "Memory for sorting");
    add_path(app, "--temp-dir", "DIR", command.temp_directory,
             "Where to sort the rest (default $TMPDIR, else /var/tmp)");
  }
  {
    auto [app, command] =
        add_command(root, "export", run_export, "Write one version as JSON Lines or CSV",
                    "tidemark export 127.0.0.1:7381 > all.jsonl\n"
                    "tidemark export 127.0.0.1:7381 --start ship/ --end ship0 --output ships.csv");
    add_remote(app, command.remote);
    add_path(app, "output,-o,--output", "FILE", command.output,
             "The file to write (default standard output)");
    add_format(app, command.format);
    add_text(app, "--start", "KEY", command.start, "The first key to include");
    add_text(app, "--end", "KEY", command.end, "The first key to leave out");
    app.add_flag("--resume", command.resume, "Go on with an unfinished --output, at its version");
    add_time(app, "--pin", command.pin, "How long the node keeps the version after the export stops");
  }
  {
    auto [app, command] = add_command(
        root, "diff", run_diff, "Write the records whose import puts a key range back as it was",
        "tidemark diff 127.0.0.1:7379 freight.backup --start tariff/ --end tariff0 --output undo.jsonl\n"
        "tidemark diff 127.0.0.1:7379 /srv/archive --at 20m --until 18m --start tariff/ --end tariff0");
    add_remote(app, command.remote);
    add_path(app, "backup", "BACKUP", command.backup, "A backup, - for standard input, or an archive")
        ->required();
    add_decrypt_keys(app, command.decrypt_key_files);
    Option* at = add_when(app, "--at", command.at, "The archive's point, if not the newest");
    add_when(app, "--until", command.until, "Undo only the writes up to this point")->needs(at);
    add_path(app, "--temp-dir", "DIR", command.temp_directory,
             "Where to rebuild the archive's point (default $TMPDIR, else /var/tmp)");
    add_path(app, "-o,--output", "FILE", command.output, "The JSON Lines to write (default standard output)");
    add_text(app, "--start", "KEY", command.start, "The first key to include");
    add_text(app, "--end", "KEY", command.end, "The first key to leave out");
  }
}

}  // namespace

int run_command_line(int argc, const char* const* argv) {
  App root("Tidemark: a durable page store whose followers may lag, but are never wrong.", "tidemark");
  root.get_formatter()->column_width(34);
  root.set_version_flag("--version", "tidemark " TIDEMARK_VERSION);
  root.require_subcommand(0, 1);
  root.failure_message(failure_message);
  add_node_commands(root);
  add_recovery_commands(root);
  add_archive_command(root);
  add_give_up_command(root);
  add_token_commands(root);
  add_key_commands(root);
  add_slice_commands(root);
  add_forget_commands(root);
  add_group_commands(root);
  add_delta_commands(root);
  add_data_commands(root);
  root.add_subcommand("bench", "Measure catch-up, lag and commit rate");  // main() hands it over
  root.footer(
      fmt::format("Examples:\n"
                  "  tidemark cluster /tmp/trial --followers 3\n"
                  "  tidemark init db && tidemark primary db\n"
                  "  tidemark follower copy --primary {} --token-file db/join.token\n"
                  "  tidemark COMMAND --help\n\n{}",
                  kFleetAddress, kExitCodeHelp));
  try {
    root.parse(arguments_as_meant(root, std::span(argv, argc).subspan(1)));
  } catch (const CLI::ParseError& error) {
    return root.exit(error) == 0 ? 0 : kExitRefused;
  }
  if (!root.get_subcommands().empty()) return 0;
  fmt::print(stderr, "{}", root.help());
  return kExitRefused;
}

}  // namespace tidemark::cli
