package io.schemafence.manager.restore.plan;

import com.google.common.base.Splitter;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Renames the datacenters in the {@code fast_path} option of a keyspace or table. */
final class FastPathMapping {
    /** The plugin stores the option as a map literal, such as {@code {'dcs': 'east:1,west:2', 'size': '3'}}. */
    private static final Pattern DATACENTER_LIST = Pattern.compile("(?<=^\\{'dcs': ')(?:[^']|'')++");

    private FastPathMapping() {}

    /** Returns {@code literals}, the CQL literals by option name, with each of {@code datacenters} renamed. */
    static Map<String, String> renameDatacenters(Map<String, String> literals, Map<String, String> datacenters) {
        Map<String, String> renamed = new TreeMap<>(literals);
        renamed.computeIfPresent(
                "fast_path",
                (name, literal) -> DATACENTER_LIST
                        .matcher(literal)
                        .replaceFirst(list -> Matcher.quoteReplacement(
                                renameEntries(list.group().replace("''", "'"), datacenters)
                                        .replace("'", "''"))));
        return renamed;
    }

    /** Of two entries that get the same name, the first stays, because Cassandra rejects duplicates. */
    private static String renameEntries(String list, Map<String, String> datacenters) {
        Map<String, String> entriesByName = new LinkedHashMap<>();
        for (String entry : Splitter.on(',').split(list)) {
            String name = entry.replaceFirst(":\\d+$", "");
            String newName = datacenters.getOrDefault(name, name);
            entriesByName.putIfAbsent(newName, newName + entry.substring(name.length()));
        }
        return String.join(",", entriesByName.values());
    }
}
