package io.schemafence.acceptance.continuous;

import com.google.protobuf.ByteString;
import io.schemafence.acceptance.AcceptanceFixture;
import io.schemafence.acceptance.TestCluster;
import io.schemafence.agent.attach.AttachSettings;
import io.schemafence.agent.attach.PluginAttacher;
import io.schemafence.protocol.log.LogRecords.LogRecord;
import io.schemafence.testkit.cluster.CassandraNode;
import io.schemafence.testkit.process.Installation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.Map;
import java.util.Random;
import java.util.UUID;

/** One node without an agent, with the keyspace {@code shop}, whose rows have values that derive from their keys. */
record LogNode(TestCluster cluster) implements AutoCloseable {
    static LogNode start(AcceptanceFixture fixture, Map<String, Object> yaml) {
        LogNode node = new LogNode(fixture.startCluster(settings -> settings.nodeCount(1)
                .cmsCount(1)
                .disableServices()
                .configureNodes(builder -> yaml.forEach(builder.putYaml("auto_snapshot", false)::putYaml))));
        node.createKeyspace("shop");
        return node;
    }

    static ByteBuffer generateValue(String key, int length) {
        byte[] value = new byte[length];
        new Random(key.hashCode()).nextBytes(value);
        return ByteBuffer.wrap(value);
    }

    /** An update ends with its last value, and one byte for the end of the partition. */
    static boolean hasExpectedValue(LogRecord record, int length) {
        ByteString update = record.update();
        return update.substring(0, update.size() - 1)
                .endsWith(ByteString.copyFrom(generateValue(LogProbe.getKey(record), length)));
    }

    CassandraNode getProcess() {
        return cluster.getNode(1);
    }

    LogProbe startLog() {
        return new LogProbe(getProcess());
    }

    void createKeyspace(String name) {
        cluster.executeCql(
                "CREATE KEYSPACE " + name + " WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 1}");
    }

    UUID createTable(String name) {
        return createTable(name, "key text PRIMARY KEY, value blob", UUID.randomUUID());
    }

    UUID createTable(String name, String columns, UUID id) {
        cluster.executeCql("CREATE TABLE %s (%s) WITH id = %s".formatted(name, columns, id));
        return id;
    }

    void insertRow(String table, String key, int valueLength) {
        cluster.executeCql(
                "INSERT INTO " + table + " (key, value) VALUES (?, ?)", key, generateValue(key, valueLength));
    }

    /** A drop makes Cassandra finish its current segment, and delete all of them. */
    void recycleSegments() {
        createTable("shop.temporary");
        cluster.executeCql("DROP TABLE shop.temporary");
    }

    /** Replaces the plugin in the running node, as an upgraded agent does. */
    void replacePlugin(LogProbe log) throws IOException {
        CassandraNode node = getProcess();
        Files.delete(node.getPluginSocket());
        try (PluginAttacher attacher = PluginAttacher.start(new AttachSettings(
                node.getAddress(),
                node.getSettings().ports().storage(),
                node.getPluginSocket(),
                Installation.getCurrent().getPluginJar().getParent(),
                true))) {
            log.awaitPlugin();
        }
    }

    void startProcess(LogProbe log) {
        getProcess().start();
        cluster.awaitConnectivity();
        log.awaitPlugin();
    }

    @Override
    public void close() {
        cluster.close();
    }
}
