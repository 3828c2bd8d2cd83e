<?xml version="1.0" encoding="UTF-8"?>
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>full</id>
  <formats>
    <format>tar.gz</format>
  </formats>
  <componentDescriptors>
    <componentDescriptor>product.xml</componentDescriptor>
  </componentDescriptors>
  <fileSets>
    <fileSet>
      <directory>${schemafence.home}</directory>
      <outputDirectory/>
      <includes>
        <include>lib/*.jar</include>
        <include>cassandra/*.jar</include>
        <include>s3proxy/*.jar</include>
        <include>testnode/*.jar</include>
      </includes>
    </fileSet>
  </fileSets>
</assembly>
