<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.pinlog</groupId>
    <artifactId>pinlog-parent</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>pinlog-core</artifactId>
  <description>Replica hosting, state machines, placement and storage interfaces, without I/O.</description>
  <dependencies>
    <dependency>
      <groupId>io.pinlog</groupId>
      <artifactId>pinlog-api</artifactId>
    </dependency>
    <dependency>
      <groupId>io.pinlog</groupId>
      <artifactId>pinlog-raft</artifactId>
    </dependency>
    <dependency>
      <groupId>org.pcollections</groupId>
      <artifactId>pcollections</artifactId>
      <version>5.0.0</version>
    </dependency>
  </dependencies>
</project>
