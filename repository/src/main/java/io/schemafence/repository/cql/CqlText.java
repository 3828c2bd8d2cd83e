package io.schemafence.repository.cql;

import static java.util.stream.Collectors.joining;

import io.schemafence.protocol.format.Annotations;
import io.schemafence.protocol.format.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Quotes identifiers and literals, so that users' text is never interpreted as CQL. */
final class CqlText {
    static final String QUOTED_IDENTIFIER = "\"(?:[^\"]|\"\")*+\"";

    private static final Pattern STRING_LITERAL = Pattern.compile("'((?:[^']|'')*+)'");
    private static final Pattern UNQUOTED_IDENTIFIER = Pattern.compile("[a-z][a-z0-9_]*");
    /** The lexer reads a name such as {@code p1d} or {@code pt} as an ISO 8601 duration. */
    private static final Pattern DURATION = Pattern.compile("p(\\d+[ymwd]){0,4}(t(\\d+[hms]){0,3})?");
    /** The reserved words, and the keywords that are invalid in some position, such as a type or function name. */
    private static final Set<String> KEYWORDS = Set.of("""
            add allow alter and apply asc authorize batch begin between by check column columnfamily comment commit
            create default delete desc describe drop end entries execute false from full grant if in index infinity
            insert into is key keyspace let limit materialized mbean mbeans modify nan norecursive not null of on or
            order primary rename replace revoke schema select set table then to token transaction true truncate
            unlogged unset update use using view where with
            cast count distinct json maxwritetime ttl writetime frozen list map tuple vector
            ascii bigint blob boolean counter date decimal double duration float inet int smallint text time timestamp
            timeuuid tinyint uuid varchar varint bitstring byte complex enum interval macaddr""".split("\\s+"));

    private CqlText() {}

    static String quoteIdentifier(String name) {
        boolean isPlain = UNQUOTED_IDENTIFIER.matcher(name).matches()
                && !KEYWORDS.contains(name)
                && !DURATION.matcher(name).matches();
        return isPlain ? name : '"' + name.replace("\"", "\"\"") + '"';
    }

    static String qualifyName(String keyspace, String name) {
        return quoteIdentifier(keyspace) + "." + quoteIdentifier(name);
    }

    static String qualifyName(TableDefinition table) {
        return qualifyName(table.getKeyspace(), table.getName());
    }

    static String quoteText(String text) {
        return "'" + text.replace("'", "''") + "'";
    }

    /** Cassandra parses mask arguments and INITCOND twice, and does not escape their strings in between. */
    static String escapeForSecondParse(String literal) {
        return STRING_LITERAL
                .matcher(literal)
                .replaceAll(string -> Matcher.quoteReplacement(quoteText(string.group(1))));
    }

    static String renderMap(Map<String, String> map) {
        return new TreeMap<>(map)
                .entrySet().stream()
                        .map(entry -> quoteText(entry.getKey()) + ": " + quoteText(entry.getValue()))
                        .collect(joining(", ", "{", "}"));
    }

    /** Returns the statements that set the annotations which {@code subject}, such as "TYPE a.b", still lacks. */
    static List<String> renderAnnotations(String subject, Annotations current, Annotations expected) {
        List<String> statements = new ArrayList<>();
        if (current.getComment().isEmpty() && !expected.getComment().isEmpty()) {
            statements.add("COMMENT ON " + subject + " IS " + quoteText(expected.getComment()));
        }
        if (current.getSecurityLabel().isEmpty() && !expected.getSecurityLabel().isEmpty()) {
            statements.add("SECURITY LABEL ON " + subject + " IS " + quoteText(expected.getSecurityLabel()));
        }
        return statements;
    }
}
