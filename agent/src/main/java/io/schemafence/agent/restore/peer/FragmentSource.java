package io.schemafence.agent.restore.peer;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.agent.FragmentListing;
import io.schemafence.protocol.agent.ListFragmentsRequest;
import io.schemafence.protocol.agent.ReadFragmentsRequest;

/** What one restore offers to the other agents. shuffle.proto states the contract of each method. */
public interface FragmentSource {
    FragmentListing listFragments(ListFragmentsRequest request) throws InterruptedException;

    ByteString readFragments(ReadFragmentsRequest request);
}
