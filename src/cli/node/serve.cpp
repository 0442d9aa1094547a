#include <spdlog/spdlog.h>

#include <future>

#include "base/printable.h"
#include "cli/followers/channel.h"
#include "cli/node/local.h"
#include "cli/node/member.h"
#include "cli/node/owner.h"
#include "cli/node/server_process.h"
#include "cli/node/start_watch.h"
#include "cli/shell/files.h"
#include "io/cores.h"
#include "io/memory_limit.h"
#include "net/tls_network.h"
#include "page/page_pool.h"
#include "replica/offline/offline.h"
#include "server/http/starting_server.h"
#include "store/prepared_memory.h"

namespace tidemark::cli {
namespace {

ServerOptions with_passwords(const Serving& serving) {
  ServerOptions options = serving.server;
  options.password = read_password(serving.password_file);
  options.read_password = read_password(serving.read_password_file);
  if (!serving.users_file.empty()) options.users = read_small_file(serving.users_file);
  return options;
}

// By itself, since a follower of 0.5.0 could reload with its token's file gone.
void take_token(Node& node, const std::function<Token()>& reread) try {
  node.use_token(reread());
} catch (const Error& error) {
  spdlog::warn("this follower keeps its token: {}", error.what());
}

void reload(Server& server, Node& node, const Serving& serving,
            const std::function<LinkLimits()>& reread_limits, const std::function<Token()>& reread_token) {
  try {
    const LinkLimits limits = reread_limits ? reread_limits() : LinkLimits();
    server.reload(with_passwords(serving));
    if (reread_token) take_token(node, reread_token);
    if (reread_limits) node.set_limits(limits);
    spdlog::info("reloaded the passwords and the certificate{}",
                 reread_limits ? ", and the link's limits" : "");
  } catch (const Error& error) {
    spdlog::error("cannot reload, so nothing was changed: {}", error.what());
  }
}

// A group's primary does this before it closes its clients. Thousands of them take seconds on a busy machine,
// in which it would take no commit, and its heartbeats would keep any standby from taking over.
void give_way(Node& node) {
  if (!node.status(false).group) return;
  std::promise<void> switched;
  const std::future<void> ended = switched.get_future();
  node.switchover({},
                  [switched = std::move(switched)](const auto& /*heir*/) mutable { switched.set_value(); });
  ended.wait();
}

// Null if there is no HTTP address, or it cannot be used. The server tries it again, and then fails.
std::unique_ptr<server::StartingServer> answer_probes(const ServerOptions& options) try {
  return options.http.empty() ? nullptr : std::make_unique<server::StartingServer>(options);
} catch (const std::exception& error) {
  spdlog::warn("cannot answer probes during the start: {}", error.what());
  return nullptr;
}

// Whether a node that feeds others has taken about half of what the manual asks for beside its cache.
bool is_swollen(Node& node, uint64_t cache_bytes) {
  const uint64_t resident = resident_bytes();
  if (resident <= cache_bytes) return false;
  const NodeStatus status = node.status(false);
  const uint64_t beside_mb = status.role == Role::kFollower ? 48 : 256;
  return status.direct_followers > 0 &&
         resident > cache_bytes + status.store.commit_id_bytes + (beside_mb << 20);
}

struct Duties {
  uint64_t cache_bytes = 0;
  std::function<void(Node&)> before_serving = [](Node& /*node*/) {};
  std::function<void(Node&)> before_trim = [](Node& /*node*/) {};
  std::function<LinkLimits()> reread_limits;
  std::function<Token()> reread_token;
  bool supervised = false;
};

void serve(ServerProcess& process, const Serving& serving, const Token& token, TlsOptions tls,
           const std::function<std::unique_ptr<Node>(Network&)>& open, const Duties& duties = {}) {
  spdlog::set_level(spdlog::level::from_str(serving.log_level));
  const ServerOptions options = with_passwords(serving);

  tls.congestion_control = serving.congestion_control;
  tls.proxy = serving.proxy;
  tls.proxy.password = read_password(serving.proxy_password_file);
  const auto network = make_tls_network(token, tls);
  // After a quick start both addresses open together, so a script may wait for either.
  std::unique_ptr<server::StartingServer> starting;
  std::optional<StartWatch> watch(std::in_place, serving.local.directory,
                                  [&] { starting = answer_probes(options); });
  const auto node = open(*network);
  watch.reset();
  duties.before_serving(*node);
  std::optional<Server> server(std::in_place, *node, options, starting.get());
  spdlog::info("tidemark {} takes clients on {}", TIDEMARK_VERSION, server->address());
  if (!options.http.empty())
    spdlog::info("the fleet page is at http{}://{}/", options.tls_cert.empty() ? "" : "s",
                 server->http_address());
  const auto review = [&] {
    if (duties.supervised) answer_supervisor(*node);
    node->replica().prepare_for_put_back();
  };
  duties.supervised ? review() : tell_systemd_ready();
  const int signal = process.attend(
      [&] { reload(*server, *node, serving, duties.reread_limits, duties.reread_token); }, review,
      [&] { duties.before_trim(*node); }, [&] { return is_swollen(*node, duties.cache_bytes); });
  spdlog::info("stopping");
  give_way(*node);
  server.reset();  // so that nothing is acknowledged after the hand-over
  std::promise<void> handed_over;
  const std::future<void> ended = handed_over.get_future();
  node->hand_over(
      [promise = std::move(handed_over)](const auto& /*lacking*/) mutable { promise.set_value(); });
  ended.wait();
  // Its last bytes still count against the budget if it has been removed.
  if (duties.supervised) answer_supervisor(*node);
  require_ordinary_stop(signal);
}

// A delta that is built in memory needs much of it at once, and a virtual machine can take 4 s for each GB
// that it touches first. A follower that stays offline has the time.
void prepare_for_a_delta(Node& node, bool& was_offline) {
  const NodeStatus status = node.status(false);
  const bool offline = status.state == NodeState::kOffline;
  const ReplicaOptions& options = node.replica().options();
  const SealedPtr held = node.replica().newest();
  if (!std::exchange(was_offline, offline) || !offline || !held || !options.tuning.deltas_in_memory) return;
  PagePool::keep_ready(held->snapshot->pages().geometry().page_size,
                       memory_to_prepare(status.store, options.store.cache_bytes));
}

Token read_token(const Path& file) {
  const std::string text = read_small_file(file);
  try {
    return Token::parse(text);
  } catch (const Error& error) {
    fail(error.code(), "{}: {}", file.string(), error.what());
  }
}

TlsOptions primarys_links() { return {.threads = std::clamp(usable_cores() / 2, 1U, 4U)}; }

void run_member(const PrimaryCommand& command) {
  MemberNodeOptions options = member_options(command);
  ServerProcess process(options.directory);
  const Environment environment = process.environment();
  const PrimaryKey key = PrimaryKey::parse(options.key);
  const auto coordinator = coordinator_of(command.grouping);
  Serving serving = command.serving;
  serving.server.etcd_cert = command.grouping.etcd_cert;
  serve(process, serving, key.own_token(), primarys_links(),
        [&](Network& network) {
          return open_member(environment, system_scheduler(), network, coordinator.get(), options);
        },
        {.cache_bytes = options.store.cache_bytes});
}

}  // namespace

void run_primary(const PrimaryCommand& command) {
  create_files_as_owner(command.serving.local);
  if (!command.grouping.name.empty()) return run_member(command);
  ServerProcess process(command.serving.local.directory);
  const Environment environment = process.environment();
  NodeOptions options = command.node;
  place_node(options, command.serving.local);
  if (!store_exists(environment.disk, options.directory)) {
    fail(Code::kInvalid, "{} holds no database: create one with 'tidemark init'", options.directory.string());
  }
  const PrimaryKey key = read_primary_key(environment.disk, options.directory / kKeyFile);
  // Clients come in after the roll call, so an ordinary restart never answers them LOADING.
  const auto await_roll_call = [&](Node& node) {
    std::promise<void> asked;
    const std::future<void> ended = asked.get_future();
    node.replica().wait_version(
        0, 2 * options.fleet.roll_call,
        [asked = std::move(asked)](const auto& /*label*/) mutable { asked.set_value(); });
    ended.wait();
  };
  serve(process, command.serving, key.own_token(), primarys_links(),
        [&](Network& network) { return open_primary(environment, system_scheduler(), network, options); },
        {.cache_bytes = options.store.cache_bytes, .before_serving = await_roll_call});
}

void run_follower(const FollowerCommand& command) {
  create_files_as_owner(command.serving.local);
  const Token token = read_token(command.token_file);
  FollowerNodeOptions options = command.node;
  place_node(options, command.serving.local);
  options.token = token.text();
  options.store.ample_page_bytes = kFollowerPageBytes;
  if (command.supervised) set_log_format(printable(options.name));
  ServerProcess process(options.directory);
  serve(process, command.serving, token, {},
        [&](Network& network) {
          return open_follower(process.environment(), system_scheduler(), network, options);
        },
        {.cache_bytes = options.store.cache_bytes,
         .before_trim = [was_offline = false](Node& node) mutable { prepare_for_a_delta(node, was_offline); },
         .reread_limits = command.supervised ? nullptr : command.reread_limits,
         .reread_token = [&] { return read_token(command.token_file); },
         .supervised = command.supervised});
}

}  // namespace tidemark::cli
