package io.schemafence.cli.config;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Every key of the configuration file. docs/configuration.md describes them. */
final class ConfigKeys {
    /** The one list of mappings. Its keys have paths below this name. */
    static final String SCHEDULES = "schedules";

    private static final Map<String, ConfigKey<?>> KEYS_BY_PATH = new LinkedHashMap<>();

    static final ConfigKey<URI> REPOSITORY_URI = define("repository.uri", URI.class, Scalars::parseRepositoryUri);
    static final ConfigKey<Path> ENCRYPTION_KEY_FILE = definePath("repository.encryption_key_file");
    static final ConfigKey<URI> S3_ENDPOINT = define("repository.s3.endpoint", URI.class, Scalars::parseUri);
    static final ConfigKey<String> S3_REGION = defineString("repository.s3.region");
    static final ConfigKey<String> S3_ACCESS_KEY_ID = defineString("repository.s3.access_key_id");
    static final ConfigKey<Path> S3_SECRET_FILE = definePath("repository.s3.secret_access_key_file");
    static final ConfigKey<String> S3_STORAGE_CLASS = defineString("repository.s3.storage_class");
    static final ConfigKey<String> S3_ENCRYPTION = defineString("repository.s3.server_side_encryption");
    static final ConfigKey<String> S3_KMS_KEY_ID = defineString("repository.s3.kms_key_id");
    static final ConfigKey<Path> S3_CA_FILE = definePath("repository.s3.ca_file");

    static final ConfigKey<Path> TLS_DIRECTORY = definePath("tls.directory");

    static final ConfigKey<String> MANAGER_NAME = defineString("manager.name");
    static final ConfigKey<String> MANAGER_ADDRESS = defineString("manager.listen_address");
    static final ConfigKey<Integer> MANAGER_PORT = definePort("manager.port");
    static final ConfigKey<String> SEED_AGENTS =
            defineList("manager.seed_agents", String.class, Scalars::parseEndpoint);
    static final ConfigKey<Integer> MANAGER_AGENT_PORT = definePort("manager.agent_port");
    static final ConfigKey<Path> TOKENS_FILE = definePath("manager.tokens_file");

    static final ConfigKey<Path> CASSANDRA_CONFIG = definePath("agent.cassandra_config");
    static final ConfigKey<String> AGENT_ADDRESS = defineString("agent.listen_address");
    static final ConfigKey<Integer> AGENT_PORT = definePort("agent.port");
    static final ConfigKey<Integer> PEER_PORT = definePort("agent.peer_port");
    static final ConfigKey<Integer> BROADCAST_PEER_PORT = definePort("agent.broadcast_peer_port");
    static final ConfigKey<Integer> STORAGE_PORT = definePort("agent.storage_port");
    static final ConfigKey<Path> PLUGIN_SOCKET = definePath("agent.plugin_socket");
    static final ConfigKey<Path> STATE_DIRECTORY = definePath("agent.state_directory");
    static final ConfigKey<Long> MIN_FREE_SPACE = define("agent.min_free_space", Long.class, Quantities::parseSize);
    static final ConfigKey<Boolean> ADAPTIVE_RATE = defineBoolean("agent.adaptive_rate");

    static final ConfigKey<Duration> BACKUP_DEADLINE = defineDuration("backup.deadline");
    static final ConfigKey<Duration> UNREACHABLE_NODE_TIMEOUT = defineDuration("backup.unreachable_node_timeout");
    static final ConfigKey<Duration> BARRIER_TIMEOUT = defineDuration("backup.barrier_timeout");
    static final ConfigKey<Boolean> REQUIRE_ALL_REPLICAS = defineBoolean("backup.require_all_replicas");

    static final ConfigKey<Boolean> CONTINUOUS_ENABLED = defineBoolean("continuous.enabled");
    static final ConfigKey<Duration> BASE_AGE = defineDuration("continuous.base_age");
    static final ConfigKey<Duration> WINDOW = define(
            "continuous.window",
            Duration.class,
            text -> text.equals("0") ? Duration.ZERO : Quantities.parseDuration(text));

    static final ConfigKey<String> SCHEDULE_NAME = defineString("schedules.name");
    static final ConfigKey<String> SCHEDULE_CRON = defineString("schedules.cron");
    static final ConfigKey<ZoneId> SCHEDULE_TIME_ZONE = defineTimeZone("schedules.time_zone");
    static final ConfigKey<String> SCHEDULE_INCLUDE = defineList("schedules.include", String.class, Scalars::parseGlob);
    static final ConfigKey<String> SCHEDULE_EXCLUDE = defineList("schedules.exclude", String.class, Scalars::parseGlob);

    static final ConfigKey<Integer> KEEP_LAST = defineCount("retention.last");
    static final ConfigKey<Integer> KEEP_HOURLY = defineCount("retention.hourly");
    static final ConfigKey<Integer> KEEP_DAILY = defineCount("retention.daily");
    static final ConfigKey<Integer> KEEP_WEEKLY = defineCount("retention.weekly");
    static final ConfigKey<Integer> KEEP_MONTHLY = defineCount("retention.monthly");
    static final ConfigKey<ZoneId> RETENTION_TIME_ZONE = defineTimeZone("retention.time_zone");

    static final ConfigKey<URI> MANAGER_URLS = defineList("client.managers", URI.class, Scalars::parseManagerUrl);
    static final ConfigKey<Path> TOKEN_FILE = definePath("client.token_file");

    private ConfigKeys() {}

    static Optional<ConfigKey<?>> findKey(String path) {
        return Optional.ofNullable(KEYS_BY_PATH.get(path));
    }

    static List<String> getPaths() {
        return List.copyOf(KEYS_BY_PATH.keySet());
    }

    /** Returns the names directly below {@code prefix}, which is empty or ends with a dot. */
    static Set<String> getChildNames(String prefix) {
        Set<String> names = new LinkedHashSet<>();
        for (String path : KEYS_BY_PATH.keySet()) {
            if (path.startsWith(prefix)) {
                names.add(path.substring(prefix.length()).split("\\.")[0]);
            }
        }
        return names;
    }

    private static ConfigKey<String> defineString(String path) {
        return define(path, String.class, Function.identity());
    }

    private static <T> ConfigKey<T> defineList(String path, Class<T> type, Function<String, T> parser) {
        return registerKey(new ConfigKey<>(path, type, parser, true));
    }

    private static ConfigKey<Path> definePath(String path) {
        return define(path, Path.class, Scalars::parsePath);
    }

    private static ConfigKey<Integer> definePort(String path) {
        return define(path, Integer.class, Scalars::parsePort);
    }

    private static ConfigKey<Integer> defineCount(String path) {
        return define(path, Integer.class, Scalars::parseCount);
    }

    private static ConfigKey<Boolean> defineBoolean(String path) {
        return define(path, Boolean.class, Scalars::parseBoolean);
    }

    private static ConfigKey<Duration> defineDuration(String path) {
        return define(path, Duration.class, Quantities::parseDuration);
    }

    private static ConfigKey<ZoneId> defineTimeZone(String path) {
        return define(path, ZoneId.class, Scalars::parseTimeZone);
    }

    private static <T> ConfigKey<T> define(String path, Class<T> type, Function<String, T> parser) {
        return registerKey(new ConfigKey<>(path, type, parser, false));
    }

    private static <T> ConfigKey<T> registerKey(ConfigKey<T> key) {
        KEYS_BY_PATH.put(key.path(), key);
        return key;
    }
}
