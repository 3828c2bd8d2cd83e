<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.schemafence</groupId>
    <artifactId>schemafence</artifactId>
    <version>0.4.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>schemafence-store-file</artifactId>
  <description>The object store in a directory</description>

  <dependencies>
    <dependency>
      <groupId>io.schemafence</groupId>
      <artifactId>schemafence-store</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.schemafence</groupId>
      <artifactId>schemafence-junit</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
