package io.schemafence.manager.restore.plan;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.backup.SourceName;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What an operator asks a restore to do.
 *
 * @param backup a backup ID, or {@code latest}
 * @param renames from {@code keyspace} to {@code keyspace}, or from {@code keyspace.table} to {@code keyspace.table}
 * @param datacenters from the source's datacenter names to the target's, for the keyspaces that are created
 * @param replication if not empty, the replication factor per target datacenter of every keyspace that is created
 * @param schemaFrom for a data-only backup: {@code newest}, {@code target} or a host ID
 * @param bytesPerSecond a cap on each node's download rate; 0 for none
 */
public record RestoreRequest(
        String backup,
        List<String> includes,
        List<String> excludes,
        Map<String, String> renames,
        Map<String, String> datacenters,
        Map<String, Integer> replication,
        @Nullable String schemaFrom,
        Set<RestoreOption> options,
        long bytesPerSecond) {

    public static final String NEWEST_SCHEMA = "newest";
    public static final String TARGET_SCHEMA = "target";

    private static final Pattern SCHEMA_CHOICE = Pattern.compile(
            NEWEST_SCHEMA + "|" + TARGET_SCHEMA + "|\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
    private static final Pattern RENAME = Pattern.compile("\\w+=\\w+|\\w+\\.\\w+=\\w+\\.\\w+");

    public RestoreRequest {
        backup = SourceName.parse(backup).toString();
        TableSelection selection = new TableSelection(includes, excludes);
        includes = selection.includes();
        excludes = selection.excludes();
        renames = Map.copyOf(renames);
        datacenters = Map.copyOf(datacenters);
        replication = Map.copyOf(replication);
        options = Set.copyOf(options);
        requireArgument(bytesPerSecond >= 0, "bytes_per_second must not be negative, but is " + bytesPerSecond);
        renames.forEach(
                (from, to) -> requireArgument(
                        RENAME.matcher(from + "=" + to).matches(),
                        "rename " + from + "=" + to
                                + " must be KEYSPACE=KEYSPACE or KEYSPACE.TABLE=KEYSPACE.TABLE, in letters, digits and underscores"));
        replication.forEach((datacenter, factor) -> requireArgument(
                factor > 0, "replication of datacenter " + datacenter + " must be positive, but is " + factor));
        requireArgument(
                Set.copyOf(datacenters.values()).size() == datacenters.size(),
                "datacenters " + datacenters + " maps two datacenters to one; set the replication instead");
        requireArgument(
                schemaFrom == null || SCHEMA_CHOICE.matcher(schemaFrom).matches(),
                "schema-from must be newest, target or a host ID, but is '" + schemaFrom + "'");
        requireArgument(
                !options.contains(RestoreOption.SKIP_SAFETY_BACKUP) || options.contains(RestoreOption.REPLACE),
                "skip-safety-backup applies only to replace");
        requireArgument(
                !options.containsAll(Set.of(RestoreOption.SCHEMA_ONLY, RestoreOption.ROLES)),
                "roles are rows of system_auth, which schema-only does not restore");
    }

    public boolean hasOption(RestoreOption option) {
        return options.contains(option);
    }

    public TableSelection toSelection() {
        return new TableSelection(includes, excludes);
    }

    /** Returns the hashes of the requests that put the same rows of {@code backupId} into the same tables as this one. */
    public Set<String> computeEquivalentSha256s(BackupId backupId) {
        Set<RestoreOption> neutral = Set.of(RestoreOption.READ_ONLY, RestoreOption.NO_BULK_SCHEMA, RestoreOption.ROLES);
        Set<String> hashes = new HashSet<>();
        for (String name : List.of(
                backupId.value(), SourceName.Alias.LATEST.toString(), SourceName.Alias.LATEST_POINT.toString())) {
            // A request without allow_incomplete has left only complete data, so one with it can continue that.
            for (Set<RestoreOption> varied : Sets.powerSet(
                    Sets.union(neutral, Sets.intersection(options, Set.of(RestoreOption.ALLOW_INCOMPLETE))))) {
                Set<RestoreOption> combined = Sets.union(
                        varied,
                        Sets.filter(
                                options,
                                option -> !neutral.contains(option) && option != RestoreOption.ALLOW_INCOMPLETE));
                if (!combined.containsAll(Set.of(RestoreOption.SCHEMA_ONLY, RestoreOption.ROLES))) {
                    hashes.add(new RestoreRequest(
                                    name,
                                    includes,
                                    excludes,
                                    renames,
                                    datacenters,
                                    replication,
                                    schemaFrom,
                                    combined,
                                    0)
                            .computeSha256());
                }
            }
        }
        return hashes;
    }

    /** Returns a hash that is equal for requests that differ at most in their rate, in every process. The catalog stores it, so its input must not change. */
    public String computeSha256() {
        List<Object> fields = Arrays.asList(
                backup,
                includes,
                excludes,
                new TreeMap<>(renames),
                new TreeMap<>(datacenters),
                new TreeMap<>(replication),
                schemaFrom,
                options.stream().map(RestoreOption::toString).sorted().toList());
        return Hashing.sha256()
                .hashString(fields.toString(), StandardCharsets.UTF_8)
                .toString();
    }

    private static void requireArgument(boolean condition, String message) {
        if (!condition) {
            throw new InvalidInputException(message);
        }
    }
}
