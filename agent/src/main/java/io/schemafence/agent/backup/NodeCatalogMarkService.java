package io.schemafence.agent.backup;

import io.grpc.stub.StreamObserver;
import io.schemafence.agent.reuse.LocalCache;
import io.schemafence.protocol.agent.NodeCatalogMarkGrpc;
import io.schemafence.protocol.agent.ReplaceCatalogMarkRequest;
import io.schemafence.protocol.agent.ReplaceCatalogMarkResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/** Implements catalog_mark.proto. Every agent has the mark, so one may lose it. */
public final class NodeCatalogMarkService extends NodeCatalogMarkGrpc.NodeCatalogMarkImplBase {
    private static final String KEY = "mark";

    private final LocalCache files;

    public NodeCatalogMarkService(Path directory) {
        files = new LocalCache(directory);
    }

    @Override
    public void replaceCatalogMark(
            ReplaceCatalogMarkRequest request, StreamObserver<ReplaceCatalogMarkResponse> observer) {
        CallErrors.answerCall(
                observer,
                () -> ReplaceCatalogMarkResponse.newBuilder()
                        .setMark(replaceMark(request))
                        .build());
    }

    private synchronized String replaceMark(ReplaceCatalogMarkRequest request) {
        String stored = new String(files.findValue(KEY).orElse(new byte[0]), StandardCharsets.UTF_8);
        if (!stored.equals(request.getExpectedMark())) {
            return stored;
        }
        files.putValue(KEY, request.getNewMark().getBytes(StandardCharsets.UTF_8));
        return request.getNewMark();
    }
}
